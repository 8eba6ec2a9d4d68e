"""A model that the program has built behaves on a worker as it does there."""

HEAD = """
    import torch, drumline as dl

    def gradient(weight):
        weight.grad = None
        weight.sum().backward()
        return weight.grad.item()
"""


def test_a_tensors_hooks_travel_as_they_are_at_each_call(shared_cluster):
    shared_cluster.write(
        "import torch; __sent__, weight = ['*'], torch.nn.Parameter(torch.ones(1))", "hooked.py"
    )
    program = """
    import hooked, warnings
    warnings.filterwarnings("error", "backward hook")
    own, plain = torch.nn.Parameter(torch.ones(1)), torch.ones(1, requires_grad=True)
    task = dl.remote(lambda given: {gradient(each) for each in (own, hooked.weight, given)})
    seen, weights = [dl.get(task.remote(plain))], (own, hooked.weight, plain)
    handles = [each.register_hook(lambda gradient: gradient * 3) for each in weights]
    seen.append(dl.get(task.remote(plain)))
    for each in weights:
        each.register_post_accumulate_grad_hook(lambda _, each=each: (each.grad.add_(1), None)[1])
    seen.append(dl.get(task.remote(plain)))
    for handle in handles:
        handle.remove()
    print(*seen, dl.get(task.remote(plain)))
    """
    assert shared_cluster.run(HEAD + program).stdout == "{1.0} {3.0} {4.0} {2.0}\n"


def test_a_worker_adds_to_the_programs_hooks_and_removes_them(shared_cluster):
    program = """
    layer = torch.nn.Identity()
    layer.register_forward_hook(lambda _, __, output: output * 3)
    handle = (weight := torch.nn.Parameter(torch.ones(1))).register_hook(lambda gradient: gradient * 3)

    def adds():
        layer.register_forward_hook(lambda _, __, output: output + 1)
        return layer(1)

    def removes():
        weight.register_hook(lambda gradient: gradient + 1)
        return gradient(weight), handle.remove(), gradient(weight)

    print(*(dl.get(dl.remote(each).remote()) for each in (adds, removes, removes)))
    """
    assert shared_cluster.run(HEAD + program).stdout == "4 (4.0, None, 2.0) (4.0, None, 2.0)\n"


def test_a_hook_that_cannot_travel_is_refused(shared_cluster):
    program = """
    numbers = (each for each in range(3))
    (weight := torch.nn.Parameter(torch.ones(1))).register_hook(lambda gradient: gradient * next(numbers))
    dl.get(dl.remote(lambda: gradient(weight)).remote())
    """
    errors = shared_cluster.run(HEAD + program, check=False).stderr
    assert "PicklingError" in errors and "'weight'" in errors


def test_a_class_of_the_script_compiles_with_the_variables_of_each_call(shared_cluster):
    program = """
    class Scales(torch.nn.Module):
        def forward(self, x):
            return x * FACTOR

    def scaled(x):
        return x * FACTOR

    @dl.remote
    def task():
        (hooked := torch.nn.Identity()).forward = scaled
        models = (torch.compile(torch.nn.Sequential(each), backend="eager") for each in (Scales(), hooked))
        return {model(torch.ones(1)).item() for model in models}

    for FACTOR in 2, 3, 2:
        print(dl.get(task.remote()), end="")
    """
    assert shared_cluster.run(HEAD + program).stdout == "{2.0}{3.0}{2.0}"


def test_two_threads_first_calls_both_send_a_variable_of_each_process(shared_cluster):
    program = """
    import threading, drumline as dl
    from drumline.runtime.variables.functions import dumps_function
    __per_process__ = ["own"]

    class Slow:
        def __reduce__(self):
            if threading.current_thread() is not other:
                other.start(), other.join()
            return list, ()

    own, sent = Slow(), []
    send = lambda: sent.append(dumps_function(lambda: own, "a task"))
    other = threading.Thread(target=send)
    send()
    print([__import__("pickle").loads(each)() for each in sent], sent[0] == sent[1])
    """
    assert shared_cluster.run(program).stdout == "[[], []] True\n"
