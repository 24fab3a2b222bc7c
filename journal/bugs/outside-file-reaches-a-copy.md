# A connection file outside an `up` folder reached its copy

**Found by:** An independent test of the operator's tools.

**How it showed:** A copy that started while the original was stopped took its ports. The original's analysts then wrote into the copy.

**Cause:** The copy has the original's ports and tokens in `up.json`.

**Fix:** `up.json` records the folder's path, inode and time of birth. Another folder at another path is a copy, and never takes
those ports. New tokens would not do: a moved or restored folder must keep them, and the copy would still keep the original from
its ports. The first fix looked for the original at its last path, and took a copy for a move once the original had moved too.

**Tests:** `up::a_copy_of_the_folder_leaves_the_originals_ports_to_it_and_a_moved_one_keeps_them`, and
`a_copy_whose_original_has_been_moved_gets_ports_of_its_own_until_it_is_said_to_have_moved`.

**Cost:** Analysts need new files for a copy. A move to another disk is a copy too, so it takes `up --moved`. That also works
after a start without it.
