# Files that ClickHouse wrote

In such a file 1.5 ether read as a number of 72 digits, and a hash matched no constant. Files from
ClickHouse 26.12 show why. `UInt256`, `Int256` and `FixedString(32)` are all
`FIXED_LEN_BYTE_ARRAY(32)`, with no logical type and no metadata, and the integers are little-endian.
The same holds at 16 bytes, with `IPv6`. `FixedString(66)` is hex text in a binary column.

| Option for the integers | |
|---|---|
| Reverse every such column | Not built: it would reverse hashes |
| Guess from the zeros at one end | Not built: a right-padded `bytes32` looks like a small number, and a wrong guess is silent |
| Refuse the files | Not built: public data sets cannot be exported again |
| **Refuse until the import names each column** | The choice is stored as the column's type, and the scan reverses the bytes before any sieve sees them |

Bounds of reversed values prove nothing, so such a source skips no row groups by its filters.

Text needs no option. If the lowest and highest values in all files are hex text, the column is, and
the footers have both. The decision is for all files together, since the few bytes in one small file
may look like text by chance. Files without statistics stay binary.
