"""Keeps what a library computes or pickles from depending on the process that it runs in."""

import copyreg
import importlib
from collections.abc import Callable
from types import FunctionType
from typing import Any

from drumline.runtime.libraries.on_import import on_import
from drumline.training.member.carried.kinds import count_as_fixed
from drumline.training.member.determinism.compiled_shapes import limit_shapes

MOST_KERNELS = 256  # For one piece of code. Numbers, and shapes that depend on values, need their own too.


def make_libraries_repeat(is_deterministic: bool, is_in_piece: Callable[[], bool]) -> None:
    on_import("torch._dynamo", _keep_compile_options)
    if is_deterministic:
        on_import("torch._dynamo", _compile_each_shape)
        on_import("torch._dynamo", lambda dynamo: limit_shapes(dynamo, is_in_piece))
    on_import("torch._dynamo", _keep_collectives_uncompiled)
    # TorchScript would rewrite a function after its first calls, and its gradients would round otherwise.
    on_import("torch", lambda torch: torch.jit.set_fusion_strategy([]))
    # If two threads make MKL's first vector call together, one may get other bits.
    on_import("torch", lambda torch: torch.ones(1).sqrt())
    on_import("sklearn.feature_extraction.text", _pickle_vectorizers_alike)


def advise_on_library(error: BaseException) -> None:
    if type(error).__name__ == "FailOnRecompileLimitHit":
        error.add_note(
            "In a gang, each shape gets a kernel of its own, so that a restart gives the same bits. For "
            "shapes that vary, write torch.compile(model, dynamic=True). Or set "
            "torch.compiler.config.recompile_limit higher in the training function."
        )


def _keep_collectives_uncompiled(dynamo: Any) -> None:
    """The compiler fails within them. It must still trace Drumline's wrappers, as of `os.environ`."""
    of_members = (
        f"training.member.{each}" for each in ("driver_link", "handle", "loop", "reporter", "tables")
    )
    for name in "torch", "training.collectives", *of_members:
        dynamo.trace_rules.add(f"drumline.{name}")
    plain = dynamo.trace_rules.lookup_inner

    def rule_for(function: Any, *arguments: Any, **options: Any) -> Any:
        rule = plain(function, *arguments, **options)  # Its caller needs the reason that this notes.
        return dynamo.variables.UserFunctionVariable if _is_own_getter(function) else rule

    dynamo.trace_rules.lookup_inner = rule_for


def _is_own_getter(function: Any) -> bool:
    """No property, such as `gang.rank`, is a collective call."""
    if not (isinstance(function, FunctionType) and str(function.__module__).startswith("drumline.training.")):
        return False
    owner = function.__globals__.get(function.__qualname__.partition(".")[0])
    return getattr(getattr(owner, function.__name__, None), "fget", None) is function


def _keep_compile_options(dynamo: Any) -> None:
    """The pickle of the object that holds them loses them."""
    count_as_fixed(dynamo.eval_frame._TorchDynamoContext)


def _compile_each_shape(dynamo: Any) -> None:
    """It would go over to a dynamic kernel at a process's second shape, and to none at its limit."""
    config = dynamo.config
    config.automatic_dynamic_shapes, config.fail_on_recompile_limit_hit = False, not config.suppress_errors
    config.recompile_limit = max(config.recompile_limit, MOST_KERNELS)
    # A dynamic kernel would take lengths that were equal in its first call for one.
    importlib.import_module("torch.fx.experimental._config").use_duck_shape = False  # type: ignore[attr-defined]
    # A function may ask for `suppress_errors` later, which PyTorch would refuse beside the setting above.
    dynamo.eval_frame.check_for_incompatible_configs = lambda: None


def _pickle_vectorizers_alike(text: Any) -> None:
    for cls in text.CountVectorizer, text.HashingVectorizer, text.TfidfVectorizer:
        copyreg.pickle(cls, _without_address)


def _without_address(vectorizer: Any) -> Any:
    """It notes the `id` of its stop words, only so as not to warn about them twice."""
    make, arguments, state, *rest = vectorizer.__reduce_ex__(2)
    return make, arguments, {name: each for name, each in state.items() if name != "_stop_words_id"}, *rest
