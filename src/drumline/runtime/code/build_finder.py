"""A node's child that prints which builds of some libraries a job's new worker would import."""

import sys

import msgspec

from drumline.runtime.code.ownership import edited_build, extend_path

if __name__ == "__main__":
    modules, python_path, import_path = msgspec.json.decode(sys.argv[1])
    extend_path(python_path, import_path)
    print(msgspec.json.encode([edited_build(each) for each in modules]).decode())
