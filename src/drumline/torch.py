"""PyTorch on a gang. Needs the `torch` extra."""

import numpy as np
import torch

from drumline.gang.handle import Gang

__all__ = ["average_gradients"]


def average_gradients(gang: Gang, module: torch.nn.Module) -> None:
    """Replace each gradient by its mean over the gang, weighted by the rows in each rank's current batch.

    With a loss that is a mean over the batch, that is the gradient of the mean over all ranks' rows. An
    empty batch counts for nothing, even if its gradients are NaN or `None`. A parameter that no counted
    rank has a gradient for gets `None`, so that optimisers skip it. Outside a batch, ranks count equally.
    """
    parameters = [parameter for parameter in module.parameters() if parameter.requires_grad]
    weight = 1 if gang.batch_rows is None else gang.batch_rows
    sizes = [parameter.numel() * (1 + parameter.is_complex()) for parameter in parameters]
    wide = any(parameter.dtype in (torch.float64, torch.complex128) for parameter in parameters)

    # One exchange: the weighted gradients, then how many ranks have each, then the total weight.
    sums = np.zeros(sum(sizes) + len(parameters) + 1, np.float64 if wide else np.float32)
    gradients = torch.from_numpy(sums[: sum(sizes)])
    pieces, counts = torch.split(gradients, sizes), sums[sum(sizes) : -1]
    if weight:
        for index, (parameter, piece) in enumerate(zip(parameters, pieces, strict=True)):
            if parameter.grad is not None:
                _shaped_like(parameter, piece).copy_(parameter.grad.detach().to_dense())
                counts[index] = 1
        gradients *= weight
        sums[-1] = weight
    gang.all_reduce(sums, out=sums)
    gradients /= max(float(sums[-1]), 1)

    for parameter, piece, count in zip(parameters, pieces, counts, strict=True):
        mean = _shaped_like(parameter, piece)
        parameter.grad = torch.empty_like(parameter).copy_(mean) if count else None


def _shaped_like(parameter: torch.Tensor, piece: torch.Tensor) -> torch.Tensor:
    if parameter.is_complex():
        piece = torch.from_numpy(piece.numpy().view(f"c{2 * piece.element_size()}"))
    return piece.view(parameter.shape)
