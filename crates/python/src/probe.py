"""Prints what the sandbox and the check of dependencies must know about this interpreter."""

import importlib.util
import json
import os
import platform
import re
import sys
import sysconfig
from pathlib import Path


def normalised(name: str) -> str:
    return re.sub(r"[-_.]+", "-", name).lower()


# The first on the path is the one that is imported. Their names are quicker than their metadata.
records = [it for at in reversed(sys.path) for it in Path(at).glob("*-*.*-info")]
installed, modules, requires = {}, {}, {}
for record in records:
    name, version = record.stem.split("-")[:2]
    installed[package := normalised(name)] = version
    if (record / "METADATA").exists():
        metadata = (record / "METADATA").read_text(errors="replace")
        names = re.findall(r"\nRequires-Dist: *(?!.*\bextra *==)([\w.-]+)", metadata)
        requires[package] = [normalised(it) for it in names]
    if not record.with_name(name).exists() and (record / "RECORD").exists():
        files = (record / "RECORD").read_text(errors="replace")
        modules[package] = sorted(set(re.findall(r"^\w+", files, re.MULTILINE)))

release = ".".join(map(str, sys.version_info[:3]))
kernel = os.uname()

facts = {
    "executable": sys.executable,
    "version": sysconfig.get_python_version(),
    "abi": sysconfig.get_config_var("SOABI"),
    "prefixes": [sys.prefix, sys.exec_prefix, sys.base_prefix, sys.base_exec_prefix],
    "path": sys.path,
    "has_pyarrow": importlib.util.find_spec("pyarrow") is not None,
    "installed": installed,
    "modules": modules,
    "requires": requires,
    "release": release,
    "markers": {
        "extra": "",
        "implementation_name": sys.implementation.name,
        "implementation_version": ".".join(map(str, sys.implementation.version[:3])),
        "os_name": os.name,
        "platform_machine": kernel.machine,
        "platform_python_implementation": platform.python_implementation(),
        "platform_release": kernel.release,
        "platform_system": kernel.sysname,
        "platform_version": kernel.version,
        "python_full_version": release,
        "python_implementation": platform.python_implementation(),
        "python_version": sysconfig.get_python_version(),
        "sys_platform": sys.platform,
    },
}
print("\n" + json.dumps(facts))
