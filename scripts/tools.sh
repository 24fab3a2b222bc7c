# Sourced by the other scripts, from the repository's root. Installs the Python tools into .tools/
# when they are missing or out of date, and puts them on the PATH.
tools="$PWD/.tools"
mkdir -p "$tools"
# `.ci/run` starts two scripts at once.
if flock 9 && ! cmp -s scripts/requirements.txt "$tools/python/requirements.txt"; then
    python3 -m venv "$tools/python"
    "$tools/python/bin/pip" install --quiet --requirement scripts/requirements.txt
    cp scripts/requirements.txt "$tools/python/"
fi 9>"$tools/lock"
export PATH="$tools/python/bin:$tools/bin:$PATH"
