"""Tells from a function's text whether it could leave anything inside a library.

Nothing can look in there. So only libraries that are known to keep nothing are trusted, and only
where they are named plainly. A needless doubt costs speed, never rows.
"""

import ast
import re
import sys
from collections.abc import Iterator

# What one of their calls gives depends on no earlier call, apart from `SETTINGS` and chance.
STATELESS = """
    __future__ abc array base64 binascii bisect bz2 calendar cmath collections contextlib copy csv
    dataclasses datetime decimal enum fractions functools gzip hashlib heapq hmac io itertools json
    lzma math numbers operator pathlib pprint random re secrets shutil statistics string struct
    tempfile textwrap time traceback types typing unicodedata uuid zlib zoneinfo
    numpy pandas polars pyarrow rebundle
    Crypto base58 eth_abi eth_hash eth_typing eth_utils hexbytes orjson rlp
""".split()  # noqa: SIM905
# The same, of these members only.
PARTLY_STATELESS = {
    "logging": r"basicConfig|debug|info|warning|error|exception|[A-Z]+",
    "os": r"environ|getenv|getcwd|getpid|listdir|makedirs|mkdir|path|remove|sep|stat|urandom",
    "sys": r"byteorder|exit|float_info|maxsize|stderr|stdout|version|version_info",
    "warnings": r"filterwarnings|simplefilter|warn",
}
# Members that reach what a library holds for the whole process.
SETTINGS = re.compile(
    r"(re)?set_\w+|set(err\w*|bufsize)|[gs]etcontext|\w+Context|(un)?regist\w+|(en|dis)able_\w+|"
    r"Config|options|api|StringCache|Categori\w+|tzset|field_size_limit|_\w*(?<!__)|__dict__"
)
# Ways to reach a library without naming it, or to keep a value out of its pickle.
EVASIONS = re.compile(r"eval|exec|__(import|builtins|globals|getstate|reduce|reduce_ex)__")
DEFERRED = ast.FunctionDef | ast.AsyncFunctionDef | ast.Lambda | ast.GeneratorExp


class Uses:
    """The libraries' members that a text names, each by its whole path, such as `numpy.linalg`."""

    def __init__(self, tree: ast.Module) -> None:
        self.nodes = list(ast.walk(tree))
        self.parents = {child: node for node in self.nodes for child in ast.iter_child_nodes(node)}
        self.modules: set[str] = set()
        self.names: dict[str, set[str]] = {}
        for node in self.nodes:
            if isinstance(node, ast.Import | ast.ImportFrom):
                for alias in node.names:
                    self.bind(alias, node.module if isinstance(node, ast.ImportFrom) else None)
        self.paths = list(self.find_paths())

    def bind(self, alias: ast.alias, within: str | None) -> None:
        self.modules.add(within or alias.name)
        name = alias.asname or alias.name.partition(".")[0]
        path = f"{within}.{alias.name}" if within else alias.name if alias.asname else name
        self.names.setdefault(name, set()).add(path)

    def find_paths(self) -> Iterator[tuple[str, ast.AST]]:
        for name in self.nodes:
            if isinstance(name, ast.Name) and isinstance(name.ctx, ast.Load):
                node: ast.AST = name
                members = ""
                while isinstance(parent := self.parents[node], ast.Attribute):
                    node, members = parent, f"{members}.{parent.attr}"
                yield from ((path + members, node) for path in sorted(self.names.get(name.id, ())))

    def doubt(self) -> str | None:
        """The first thing that could hold state unseen."""
        known = {*STATELESS, *PARTLY_STATELESS}
        doubts = [name for name in sorted(self.modules) if name.partition(".")[0] not in known]
        doubts += sorted(self.names.get("*", ()))
        doubts += [path for path, node in self.paths if self.is_doubtful(path, node)]
        for node in self.nodes:
            match node:
                case ast.Name(id=name) | ast.FunctionDef(name=name) if EVASIONS.fullmatch(name):
                    doubts.append(name)
        return f"`{doubts[0]}`" if doubts else None

    def is_doubtful(self, path: str, node: ast.AST) -> bool:
        library, *members = path.split(".")
        if path in self.modules or path in sys.modules or not members:
            return True  # The module itself is passed on, to who knows what.
        if not re.fullmatch(PARTLY_STATELESS.get(library, ".*"), members[0]):
            return True
        while isinstance(parent := self.parents[node], ast.Attribute | ast.Subscript | ast.Call):
            if node is not (parent.func if isinstance(parent, ast.Call) else parent.value):
                break
            node = parent
        is_set = isinstance(getattr(node, "ctx", None), ast.Store | ast.Del)
        if (is_set or isinstance(self.parents[node], ast.Expr)) and not self.is_deferred(node):
            return False  # A setting that is made while loading is the same for every call.
        return is_set or any(map(SETTINGS.fullmatch, members))

    def is_deferred(self, node: ast.AST) -> bool:
        parent = self.parents.get(node)
        return parent is not None and (isinstance(parent, DEFERRED) or self.is_deferred(parent))
