# Comparing two exports

The guard that this describes has given way to the rule in [Replacing a bundle](replacing-a-bundle.md).

## The problem

A new import with an old one's counts stood for it, and [the output](surviving-values.md) had to show whether it was a copy. That works only while
nothing else changes. With an edit or more blocks the output differs anyway, so [missing values passed](bugs/an-edit-or-a-longer-export-hides-missing-values.md),
and a fuller export was refused.

## The options

| Design | |
|---|---|
| Run the old function on the new export, and compare the output | Not built. It costs a second run, and fails for Python that is not deterministic |
| Read both exports at each move | Not enough alone. The old files are often gone by then, and an ordinary edit would be refused |
| Record a hash for each column and block | Not built. At two bytes each, 12 columns take nine times the room of a census |
| **Record a sum for each column and bundle, and read files where that does not decide** | Equal counts need no read. A longer export has one bundle read, and only of the new files. A fuller one has both read |

Sums add up, so an append reads only its new files. A census includes them, so a corrected file makes a new one. What workers find is stored under a hash
of the two censuses and the columns that were read, and the swap only looks it up. Whatever is not known counts as differing, and the table must then keep all that it has.

Only the columns that were read count, since two extractions often differ in a column such as the node's name.

## Wrong guesses

An independent review found these.

| We thought | But |
|---|---|
| The columns that the old function read are enough | An edit filtered on another, which had nulls only in the new export |
| All values of a stamp are alike | A function read `updated_at`, and the new export had zeros there |
| Unequal sums mean lost values | The new export may only fill nulls. The files now decide |
| Each column can be summed alone | Values [changed places](bugs/shuffled-values-and-read-stamps-pass-as-the-same.md) within a block |
| Only a null is a missing value | Extractors write [placeholders](bugs/placeholders-pass-as-an-exports-values.md) |

A sum of whole rows was not recorded. It differs whenever a column that nobody reads does, and the old files may be gone by then. A sum with the row's key holds for each column by itself.
