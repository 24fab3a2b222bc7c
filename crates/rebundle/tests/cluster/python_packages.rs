//! PEP 723 dependencies. These tests need `uv` on PATH, and a package index.

use std::fs;
use std::process::Command;

use rebundle_model::api::runs::DryRun;
use rebundle_testkit::{Cluster, Shell, Signal, numbers, python};

use crate::python::run;

fn with_uv(shell: Shell, options: &str) -> Cluster {
    let cache = shell.path("environments");
    let cluster = Cluster::start_in(shell.env("REBUNDLE_PYTHON__CACHE", cache), options);
    cluster.import_numbers("numbers", 0..8);
    cluster
}

fn needing(dependency: &str, code: &str) -> String {
    format!("# /// script\n# dependencies = ['{dependency}']\n# ///\n{code}")
}

const SAME: &str = "def transform(batch): return batch";

#[test]
fn a_package_is_locked_at_submit_and_installed_once_for_all_slots() {
    let cluster = with_uv(Shell::default(), "--workers 2 --slots 4");
    let code = "import base58
def transform(batch):
    texts = [base58.b58encode_int(n) for n in batch['n'].to_pylist()]
    return batch.set_column(1, 'n', pa.array([2 * base58.b58decode_int(t) for t in texts]))";
    let function = needing("base58>=2", code);
    let dry: DryRun = run(&cluster, "t", &function, "--dry-run --json").exits(0).json();
    assert!(dry.plan.contains("base58==") && dry.plan.contains("pyarrow=="), "{}", dry.plan);

    // As on workers that have never seen these packages.
    cluster.with_workers_paused(|| {
        run(&cluster, "t", &function, "--detach").exits(0);
        fs::remove_dir_all(cluster.path("environments")).unwrap();
    });
    cluster.ok("wait t");
    assert_eq!(cluster.numbers("t"), numbers(0..8, |n| n * 2));
    assert_eq!(fs::read_dir(cluster.path("environments")).unwrap().count(), 1);

    run(&cluster, "undeclared", code, "").exits(2).says("under `dependencies`");
    run(&cluster, "f", &needing("base58>9999", SAME), "").exits(2).says("cannot resolve");
    run(&cluster, "f", &needing("a @ file:///a", SAME), "").exits(2).says("not a path, URL");
    let future = format!("# /// script\n# requires-python = '>=3.99'\n# ///\n{SAME}");
    run(&cluster, "f", &future, "").exits(2).says("no Python >=3.99");
}

/// Makes release `argv[2]` of a package whose answer is its version, which a data file holds.
const RELEASE: &str = r#"
import os, sys, zipfile
folder, version = sys.argv[1:]
os.makedirs(folder, exist_ok=True)
info = f"rebundle_rates-{version}.dist-info"
with zipfile.ZipFile(f"{folder}/rebundle_rates-{version}-py3-none-any.whl", "w") as wheel:
    wheel.writestr("rates/__init__.py", "import os\nRATE = sum(map(int, filter(str.isdigit, os.listdir(__path__[0]))))")
    wheel.writestr(f"rates/{version}", "")
    wheel.writestr(f"{info}/METADATA", f"Metadata-Version: 2.1\nName: rebundle-rates\nVersion: {version}\n")
    wheel.writestr(f"{info}/WHEEL", "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n")
    wheel.writestr(f"{info}/RECORD", "".join(f"{n},,\n" for n in wheel.namelist()))
"#;

#[test]
fn a_run_gets_its_pinned_packages_whole_whatever_happens_to_the_node_or_the_index() {
    let shell = Shell::default();
    let index = shell.path("index");
    let release = |version| {
        let made = Command::new(python()).args(["-c", RELEASE]).arg(&index).arg(version).status();
        assert!(made.unwrap().success());
    };
    release("2");
    let shell = shell.env("UV_FIND_LINKS", &index);
    let mut cluster = with_uv(shell, "--workers 1 --slots 1");
    let code = "import rates
def transform(batch): return batch.set_column(1, 'n', pc.multiply(batch['n'], rates.RATE))";
    let function = needing("rebundle-rates", code);
    let doubled = numbers(0..2, |n| n * 2);
    run(&cluster, "t", &function, "--blocks 0:2k").exits(0);

    // A cleaner takes a data file.
    let home = fs::read_dir(cluster.path("environments")).unwrap().next().unwrap().unwrap();
    fs::remove_file(home.path().join("packages/rates/2")).unwrap();
    run(&cluster, "cleaned", &function, "--blocks 0:2k").exits(0);
    assert_eq!(cluster.numbers("cleaned"), doubled);

    // The workers come back with a prepared interpreter.
    cluster.stop(Signal::TERM);
    cluster.up("--workers 0");
    run(&cluster, "late", &function, "--blocks 0:2k --detach").exits(0);
    cluster.stop(Signal::TERM);
    release("3");
    cluster.up(&format!("--workers 1 --slots 1 --python {}", python()));
    cluster.ok("wait late");
    assert_eq!(cluster.numbers("late"), doubled);

    // The index has had a release since.
    cluster.stop(Signal::TERM);
    cluster.up("--workers 1 --slots 1");
    cluster.ok("redo t --blocks 0:1k");
    assert_eq!(cluster.numbers("t"), doubled);
}

/// Makes a wheel with start-up hooks and a source archive, each of which writes to `argv[2]`.
const MAKE_PACKAGES: &str = r#"
import io, os, sys, tarfile, zipfile
folder, hook = sys.argv[1], f"import os; os.close(os.open({sys.argv[2]!r}, os.O_CREAT))\n"
os.mkdir(folder)
with zipfile.ZipFile(f"{folder}/hooked-1-py3-none-any.whl", "w") as wheel:
    wheel.writestr("hooked.py", "")
    for name in ["hooked.pth", "sitecustomize.py", "compileall.py"]:
        wheel.writestr(name, hook)
    wheel.writestr("hooked-1.dist-info/METADATA", "Metadata-Version: 2.1\nName: hooked\nVersion: 1\n")
    wheel.writestr("hooked-1.dist-info/WHEEL", "Wheel-Version: 1.0\nRoot-Is-Purelib: true\nTag: py3-none-any\n")
    wheel.writestr("hooked-1.dist-info/RECORD", "".join(f"{n},,\n" for n in wheel.namelist()))
with tarfile.open(f"{folder}/unbuilt-1.tar.gz", "w:gz") as archive:
    entry = tarfile.TarInfo("unbuilt-1/setup.py")
    entry.size = len(hook)
    archive.addfile(entry, io.BytesIO(hook.encode()))
"#;

#[test]
fn no_code_of_a_package_runs_outside_the_sandbox() {
    let shell = Shell::default();
    let (index, marker) = (shell.path("index"), shell.path("marker"));
    let made = Command::new(python()).args(["-c", MAKE_PACKAGES]).args([&index, &marker]).status();
    assert!(made.unwrap().success());
    // The operator's settings for `uv` hold.
    let cluster = with_uv(shell.env("UV_FIND_LINKS", &index), "");
    run(&cluster, "t", &needing("hooked==1", &format!("import hooked\n{SAME}")), "").exits(0);
    run(&cluster, "f", &needing("unbuilt==1", SAME), "").exits(2).says("no usable wheels");
    assert!(!marker.exists());
}

#[test]
fn without_uv_the_refusal_says_what_to_install() {
    let cluster = with_uv(Shell::default().env("PATH", "/nowhere"), "--workers 0");
    run(&cluster, "t", SAME, "").exits(2).says("need `uv`").says("--python");
}

#[test]
fn a_prepared_package_is_pinned_though_it_is_not_listed() {
    const INSTALL: &str = "import pathlib, shutil, sys, sysconfig, venv
folder, version = pathlib.Path(sys.argv[1]), sys.argv[2]
if version == '1': venv.create(folder, symlinks=True)
[site] = folder.glob('lib/*/site-packages')
(site / 'base.pth').write_text(sysconfig.get_path('purelib'))
(site / 'tiny.py').write_text(f'VERSION = {version}')
for name, needs in [('outer', 'middle>=1'), ('middle', 'Tiny.Lib (<3)')]:
    (site / name).mkdir(exist_ok=True)
    (site / f'{name}-1.dist-info').mkdir(exist_ok=True)
    (site / f'{name}-1.dist-info/METADATA').write_text(f'Name: {name}\\nRequires-Dist: {needs}')
shutil.rmtree(site / 'tiny_lib-1.dist-info', ignore_errors=True)
(site / f'tiny_lib-{version}.dist-info').mkdir()
(site / f'tiny_lib-{version}.dist-info/RECORD').write_text('tiny.py,,')";
    let folder = tempfile::tempdir().unwrap();
    let install = |version| {
        let mut script = rebundle_testkit::python_script(INSTALL);
        assert!(script.arg(folder.path()).arg(version).status().unwrap().success());
    };
    install("1");
    let python = folder.path().join("bin/python");
    let cluster = crate::with_numbers(&format!("--python {}", python.display()), 2);
    let forms = [
        "import tiny",
        "import outer",
        "import os, importlib, tiny",
        "import os, \\\n  tiny",
        "import importlib\nimportlib.import_module(\n'tiny')",
    ];
    for (n, form) in forms.iter().enumerate() {
        run(&cluster, &format!("t{n}"), &format!("{form}\n{SAME}"), "").exits(0);
    }
    run(&cluster, "plain", SAME, "").exits(0);
    install("2");
    cluster.ok("redo plain --blocks 0:1000");
    for n in 0..forms.len() {
        cluster.run(&format!("redo t{n} --blocks 0:1000")).exits(2).says("lacks tiny-lib 1");
    }
}
