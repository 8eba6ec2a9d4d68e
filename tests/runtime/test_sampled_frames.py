"""Looking at where a program stands keeps none of its values."""

import gc
import threading
import weakref

from drumline.runtime.session.sampler import Sampler


def test_a_sample_keeps_no_argument_of_a_call_that_was_under_way():
    def call(argument):
        looking = threading.Thread(target=Sampler("").sample)
        looking.start()
        looking.join()
        return weakref.ref(argument)

    gc.disable()  # An old cycle may wait for hours.
    try:
        argument = call(threading.Event())
        assert argument() is None
    finally:
        gc.enable()
