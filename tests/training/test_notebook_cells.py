"""A run resumes on rows whose function was defined in a notebook's cell."""

import ast

import drumline as dl
from tests.training.programs import order_sensitive


def rows_from_a_cell(folder, docstring="", factor=1):
    source = f"import math\ndef grown(rows):\n    {docstring}\n    return rows * math.floor({factor})\n"
    (path := folder / f"cell {len(docstring)} {factor}.py").write_text(source)
    namespace = {"__name__": "__main__"}
    for statement in ast.parse(source).body:
        exec(compile(ast.Module([statement], []), str(path), "exec"), namespace)
    return dl.range(100).map_batches(namespace["grown"])


def test_a_docstring_does_not_count(connected, tmp_path):
    first = dl.train(order_sensitive(1), rows_from_a_cell(tmp_path), workers=1, name="cell")
    rows = rows_from_a_cell(tmp_path, '"""It grows."""')
    assert dl.train(order_sensitive(2), rows, workers=1, name="cell", resume=True).steps == 2 * first.steps
