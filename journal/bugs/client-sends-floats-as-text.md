# The Python client sent small and large floats as text

Found by an independent test of the clients.

**How it showed.** `param={"fee": 0.00005}` gave a column of text, and arithmetic with it was refused.

**Cause.** `str` writes an exponent there, and only plain digits are a number to `--param`.

**Fix.** Floats, numpy's floats, decimals and fractions are written in plain digits. A float keeps a point.

**Test.** `a_project_is_applied_and_its_failure_names_the_models`.

**Cost.** None. An infinity and NaN stay text, since SQL has no constant for them.
