"""Runs a dataset's plan on the cluster.

In the driver: `optimizer` rewrites the plan, `planner` cuts it into stages, `scheduler` decides what runs
where, and `runtime` carries that out. In an executor: `operators` turn a task's inputs into its output.
"""
