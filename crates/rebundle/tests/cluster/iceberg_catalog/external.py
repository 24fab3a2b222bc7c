"""A company's catalog on loopback: moto's Glue, or a mock of a REST catalog.

It prints its URL. `/rows/NAME` reads a table through it with pyiceberg, and `/writes/off` and
`/writes/on` begin and end an outage of its writes. `/fault/KIND/NAME` spoils a REST entry.

Usage: python -c SCRIPT glue|rest CONNECTION_FILE
"""

import json
import logging
import sys
import threading
from pathlib import Path

from flask import Flask, abort, request
from pyiceberg.exceptions import NoSuchTableError
from pyiceberg.table import StaticTable
from werkzeug.serving import make_server

kind, store = sys.argv[1], json.loads(Path(sys.argv[2]).read_text())["store"]
OPTIONS = {
    "s3.endpoint": store["endpoint"],
    "client.region": store["region"],
    "client.access-key-id": store["access_key"],
    "client.secret-access-key": store["secret_key"],
}
THEIRS = "s3://theirs/metadata/v1.metadata.json"
NEWER = "/v999.metadata.json"
SHARED = "/v1/main/namespaces/shared"
logging.getLogger("werkzeug").setLevel(logging.ERROR)
app, tables, state = Flask(__name__), {"taken": THEIRS}, {"writes": "on"}
hidden, first_locations = set(), {}
server = make_server("127.0.0.1", 0, app, threaded=True)
url = f"http://127.0.0.1:{server.port}"


@app.before_request
def admit():
    action = request.headers.get("x-amz-target", "")
    is_write = request.method == "DELETE" or request.path.endswith("register")
    if state["writes"] == "off" and (is_write or action and "Get" not in action):
        abort(503)
    needs_token = request.path.startswith("/v1/") and "oauth" not in request.path
    if needs_token and request.headers.get("authorization") != "Bearer pass":
        abort(401)


@app.post("/")
def glue():
    answer = moto.post("/", data=request.get_data(), headers=dict(request.headers))
    return answer.data, answer.status_code, dict(answer.headers)


@app.post("/v1/oauth/tokens")
def sign_in():
    assert (request.form["client_id"], request.form["client_secret"]) == ("id", "a&b")
    return {"access_token": "pass", "token_type": "bearer", "expires_in": 3600}


@app.get("/v1/config")
def config():
    assert request.args["warehouse"] == "lake"
    return {"defaults": {}, "overrides": {"prefix": "main"}}


@app.get("/branch/v1/config")
def config_of_a_branch():
    return {"defaults": {}, "overrides": {"prefix": "main", "uri": f"{url}/"}}


@app.get(f"{SHARED}/tables")
def one_page():
    rest = sorted(it for it in tables.keys() - hidden if it > request.args.get("pageToken", ""))
    page = [{"namespace": ["shared"], "name": name} for name in rest[:1]]
    return {"identifiers": page, "next-page-token": rest[0] if rest[1:] else None}


@app.get(f"{SHARED}/tables/<name>")
def load(name):
    if (location := tables.get(name)) in (None, "gone"):
        return {"error": {"message": name, "type": "NoSuchTableException", "code": 404}}, 404
    if location == THEIRS or location.endswith(NEWER):
        return {"metadata-location": location, "metadata": {}}
    metadata = StaticTable.from_metadata(location, OPTIONS).metadata
    return {"metadata-location": location, "metadata": json.loads(metadata.model_dump_json())}


@app.post(f"{SHARED}/register")
def register():
    name = request.json["name"]
    if name in tables and not request.json.get("overwrite"):
        abort(409)
    tables[name] = request.json["metadata-location"]
    first_locations.setdefault(name, tables[name])
    return load(name)


@app.delete(f"{SHARED}/tables/<name>")
def drop(name):
    assert request.args["purgeRequested"] == "false"
    del tables[name]
    return "", 204


@app.get("/writes/<switch>")
def writes(switch):
    state["writes"] = switch
    return []


@app.get("/fault/<fault>/<name>")
def spoil(fault, name):
    match fault:
        case "late":
            tables[name] = first_locations[name]
        case "gone":
            tables[name] = "gone"
        case "newer":
            tables[name] = tables[name].rpartition("/")[0] + NEWER
        case "collected":
            tables[name] = first_locations[name].rpartition("/")[0] + NEWER
        case "hidden":
            hidden.add(name)
    return []


@app.get("/is-newer/<name>")
def is_newer(name):
    assert tables[name].endswith(NEWER)
    return []


@app.get("/rows/<name>")
def rows(name):
    try:
        table = catalog.load_table(f"shared.{name}")
    except NoSuchTableError:
        return []
    for snapshot in table.snapshots():
        table.scan(snapshot_id=snapshot.snapshot_id).to_arrow()
    return sorted([it["block_number"], it["n"]] for it in table.scan().to_arrow().to_pylist())


@app.get("/theirs")
def theirs_is_untouched():
    if kind == "glue":
        entry = catalog.glue.get_table(DatabaseName="shared", Name="taken")["Table"]
        tables["taken"] = entry["Parameters"]["metadata_location"]
    assert tables["taken"] == THEIRS
    return []


threading.Thread(target=server.serve_forever, daemon=True).start()
if kind == "glue":
    from moto.moto_server.werkzeug_app import create_backend_app
    from pyiceberg.catalog.glue import GlueCatalog

    moto = create_backend_app("glue").test_client(use_cookies=False)
    catalog = GlueCatalog("company", **OPTIONS, **{"glue.endpoint": url})
    catalog.create_namespace("shared")
    taken = {"Name": "taken", "Parameters": {"metadata_location": THEIRS}}
    catalog.glue.create_table(DatabaseName="shared", TableInput=taken)
else:
    from pyiceberg.catalog.rest import RestCatalog

    catalog = RestCatalog("company", uri=url, token="pass", warehouse="lake", **OPTIONS)
print(url, flush=True)
sys.stdin.read()
