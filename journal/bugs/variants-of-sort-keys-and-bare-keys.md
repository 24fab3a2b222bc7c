# Variants of the fixes to sort keys and bare keys

**Found by:** An independent test of those fixes.

**How it showed:** After `a LEFT JOIN (b JOIN c USING (k)) USING (k)`, a bare `k` had become `b.k`. So it had
after a subquery without an alias, and `ORDER BY abs(k)` still took the
right side's. `ORDER BY l.ts` still took `l.ts::DATE` if `b.ts` was selected too. `CAST(ts AS DATE)` as the sort key of
`ts::DATE` was refused. A run of 0.4.0 went on with `median(gas - 50000)`, which is of decimals if `gas` is unsigned.

**Cause:** An inner join's keys were marked in the whole `SELECT`, and no sort key was. Expressions were compared without
qualifiers, and with the spelling of their casts. Arithmetic on integers was taken to give integers.

**Fix:** A join takes over the keys of those on its right side, a subquery gets a name, and sort keys are marked. A name keeps its qualifier if it has
two, and a part of a sort key counts only if the groups can give it. A median is unchanged only for a stored column that is
no decimal, or a cast to another type.

A further test found that this took `l.n` for a lookalike of `k.n`, and refused a plain `GROUP BY` of both. The qualifier now
stays in the text that is compared.

**What was left:** The bare key in a sort expression still meant the right side's output if the `SELECT` was in brackets, or the
output was `b.k AS k` of a nested join. After `DISTINCT`, a cast aggregate was refused as a sort key if its type was spelt in another
way. [One binder](../binder.md) replaced these fixes, and ended both.

**Test:** New cases in the tests of [those](bare-key-is-taken-for-the-right-sides.md)
[fixes](sort-key-is-taken-for-a-cast-output.md), and in `a_run_of_0_4_0_stops_only_at_a_form_that_has_changed`.

**Cost:** An unfinished run of 0.4.0 with a median of a computed double stops at the upgrade.
