"""Tables in one process, written the plain way. It shares no code with the sharded ones."""

import math

import numpy as np

import drumline as dl

F = np.float32


def first_values(ids, width):
    return ((ids[:, None] * 31 + np.arange(width) * 17) % 101 / 101 - 0.5).astype(F)


def in_pairs(terms):
    while len(terms) > 1:
        terms = [sum(terms[at + 1 : at + 2], terms[at]) for at in range(0, len(terms), 2)]
    return terms[0]


def over_ranks(terms):
    surplus = len(terms) - 2 ** int(math.log2(len(terms)))
    return in_pairs([terms[2 * at] + terms[2 * at + 1] for at in range(surplus)] + terms[2 * surplus :])


class WholeTable:
    def __init__(self, rows, width, optimiser):
        self.values, self.optimiser, self.steps = first_values(np.arange(rows), width), optimiser, 0
        self.means, self.squares = np.zeros_like(self.values), np.zeros_like(self.values)

    def update(self, ids_by_rank, gradients_by_rank, divisor=1):
        terms = [np.zeros_like(self.values) for _ in ids_by_rank]
        for term, ids, gradients in zip(terms, ids_by_rank, gradients_by_rank, strict=True):
            np.add.at(term, ids, gradients)
        at, rule = np.unique(np.concatenate(ids_by_rank, axis=None)), self.optimiser
        gradient, self.steps = over_ranks(terms)[at] / F(divisor), self.steps + 1
        if isinstance(rule, dl.RowAdagrad):
            self.squares[at] += in_pairs(list(np.square(gradient).T))[:, None] / F(gradient.shape[1])
            self.values[at] -= gradient * (F(rule.rate) / np.sqrt(self.squares[at] + F(rule.epsilon)))
        elif isinstance(rule, dl.RowAdam):
            first, second = rule.betas
            self.means[at] += (gradient - self.means[at]) * F(1 - first)
            self.squares[at] += (gradient**2 - self.squares[at]) * F(1 - second)
            size = F(rule.rate * math.sqrt(1 - second**self.steps) / (1 - first**self.steps))
            self.values[at] -= self.means[at] / (np.sqrt(self.squares[at]) + F(rule.epsilon)) * size
        else:
            self.values[at] -= gradient * F(rule.rate)
