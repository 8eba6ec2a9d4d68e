"""The nodes in which `group_by_dynamic` differs from release 0.8.0. That one's runs resume on its rows."""

import polars as pl

from drumline.data.logical.plan import Aggregate, Plan, Sort, WithColumns


class WindowEnds(WithColumns):
    former: tuple[pl.Expr, ...]

    def as_before(self) -> Plan:
        """It also stands for this node in digests, so that those runs are recognised."""
        return WithColumns(self.inputs, self.former)


class WindowsInOrder(Aggregate):
    """Its groups are sorted by their keys."""

    def as_before(self) -> Plan:
        return Aggregate(self.inputs, self.keys, self.aggregates)

    def sorted(self, groups: Plan) -> Plan:
        return Sort((groups,), self.keys, (False,) * len(self.keys), (True,) * len(self.keys))
