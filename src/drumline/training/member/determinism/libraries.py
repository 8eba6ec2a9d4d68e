"""Keeps what a library computes or pickles from depending on the process that it runs in."""

import copyreg
from typing import Any

from drumline.runtime.on_import import on_import


def make_libraries_repeat() -> None:
    # TorchScript would rewrite a function after its first calls, and its gradients would round otherwise.
    on_import("torch", lambda torch: torch.jit.set_fusion_strategy([]))
    on_import("sklearn.feature_extraction.text", _pickle_vectorizers_alike)


def _pickle_vectorizers_alike(text: Any) -> None:
    for cls in text.CountVectorizer, text.HashingVectorizer, text.TfidfVectorizer:
        copyreg.pickle(cls, _without_address)


def _without_address(vectorizer: Any) -> Any:
    """It notes the `id` of its stop words, only so as not to warn about them twice."""
    make, arguments, state, *rest = vectorizer.__reduce_ex__(2)
    return make, arguments, {name: each for name, each in state.items() if name != "_stop_words_id"}, *rest
