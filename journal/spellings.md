# One address, several spellings

An address may be 20 bytes or a padded word, and as text in any case, with or without `0x`. 0.2.0 guessed the spelling from a column's
name and from which constants had capitals, and a wrong guess matched nothing.

| Option | |
|---|---|
| Store each column's kind with the table | The first design. It knows nothing of imported columns or Python's output, which is where most addresses are |
| Try every spelling of each constant | Up to 11 for one address, and no help between two columns |
| Refuse where a width or a case is unknown | Refuses nearly every join by address |
| **Compare both sides in one canonical spelling** | Chosen. No stored type changes, and no name is trusted |

`canonical_hex` takes the padding off a word that holds an address, and writes hex text in lower case with `0x`. It leaves any other
value alone, so `'usdc'` is still not `'USDC'`. Every test of equality goes through one routine, which wraps its operands unless they are
binary of one known width, binary hashes, numbers, or constants that are no hex. A function that gives back items, such as `array_remove`,
respells what it looks for and not the list.

A binary column against constants still gets a list of both widths, which lets a scan skip row groups.

DataFusion ties an aggregating subquery to its outer row only by a plain column. So there the canonical value is computed in a projection below
the filter.

## Costs

- Each comparison of two text columns, or of binary columns of unknown width, makes a pass over both. This was not measured.
- A hex constant against text no longer skips row groups by their statistics. It is still tested before other columns are decoded.
- Two texts of 40 or 64 hex digits that differ only in case are equal, whatever they stand for.
- `GROUP BY`, `DISTINCT` and `UNION` keep spellings apart, unless [a join then compares the key](bugs/distinct-list-doubles-a-join.md).
