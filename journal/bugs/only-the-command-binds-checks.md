# Only the command bound a check's parameters

**Found by:** An independent test of the HTTP API.

**How it showed:** Over HTTP, a check with `$min` was refused. From the command, a value that ended in a CR failed `chain =
$chain`.

**Cause:** The command wrote the values into the checks. A lone CR in SQL is read as a line feed.

**Fix:** The scheduler does it, for every client. A CR is written as `chr(13)`. The values count against the limit on parameters.

**Test:** `a_check_takes_the_functions_parameters`, `a_check_keeps_the_carriage_return_of_a_parameter`.

**Cost:** None.
