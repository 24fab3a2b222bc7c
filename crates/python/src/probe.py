"""Prints what the sandbox and the check of dependencies must know about this interpreter."""

import importlib.util
import json
import re
import sys
import sysconfig
from pathlib import Path

# The first on the path is the one that is imported. Their names are quicker than their metadata.
records = [it for at in reversed(sys.path) for it in Path(at).glob("*-*.*-info")]
installed = [record.stem.split("-") for record in records]

facts = {
    "executable": sys.executable,
    "version": sysconfig.get_python_version(),
    "abi": sysconfig.get_config_var("SOABI"),
    "prefixes": [sys.prefix, sys.exec_prefix, sys.base_prefix, sys.base_exec_prefix],
    "path": sys.path,
    "has_pyarrow": importlib.util.find_spec("pyarrow") is not None,
    "installed": {re.sub(r"[_.]+", "-", it[0]).lower(): it[1] for it in installed},
    "release": ".".join(map(str, sys.version_info[:3])),
}
print("\n" + json.dumps(facts))
