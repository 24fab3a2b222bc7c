# A hint offered a declaration that the counts contradict

**Found by:** An independent test of the losses that the journal had left open.

**How it showed:** A new export lacked one part, and had another `exported_on`. The run failed in a sound bundle, and its hint `declare --replaces` then erased a third of another bundle. `declare --complete` was offered without a word of 300 blocks that the import was unsure of.

**Cause:** Each bundle's refusal knew only that bundle, and only the imports' names.

**Fix:** A run's open compares a second export's counts with those of the import that goes, in all bundles. If it has fewer rows, each refusal names the first such blocks and offers no declaration. An offer of one lists the longest unsure ranges. `declare` itself is still the user's word.

**Tests:** `imports/incomplete/hints.rs`. The oracle checks each offer, and each that is withheld, against the true counts. Tests that demanded the offer for a short export now demand the evidence.

**Cost:** The open of an undeclared move reads two censuses for each bundle, beside the catalog's loop.
