# A class of the script failed under `torch.compile`

**Found by** an independent check (a model).

**How it showed.** On a worker, compiling raised "module '__main__' has no attribute 'F'".

**Cause.** The compiler looks up an inlined function's globals in the module that they name. A function that came by value has globals of its own.

**Fix.** A worker has the compiler treat such globals as it treats unnamed ones. That alone gave a wrong answer: the next task got code compiled with the last call's globals, since the compiler does not guard a layer's methods. So compiled code is dropped when such a class arrives anew, which costs a compilation. The fix wraps a private method of PyTorch. Copying the globals into the worker's `__main__` would not do, since each call has its own.

**Test.** `test_a_class_of_the_script_compiles_with_the_variables_of_each_call`.
