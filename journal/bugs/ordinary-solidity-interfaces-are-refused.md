# Ordinary Solidity interfaces were refused

**Found by:** An independent test of the clients.

**How it showed:** An event was refused if an argument had an enum, struct, value type or interface that the same file declared. A
constant refused the whole file, and `"https://"` in a string hid the events after it.

**Cause:** The reader skipped declarations of types, knew no strings, and failed on variables.

**Fix:** It writes out a type that is declared in the same contract, outside any, or named with its contract. It passes over strings and
variables. An inherited or imported type is still refused when SQL names the item, with the advice to write a tuple or `uint8`: the file may
not say what it is. So is a library's function, whose selector keeps the type's name.

**Test:** `types_that_a_file_declares_are_written_out`.

**Cost:** None.
