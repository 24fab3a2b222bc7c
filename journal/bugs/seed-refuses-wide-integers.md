# A seed with an integer beyond a `BIGINT` was refused

- **Found by:** An independent review of the fixes to projects. No release had this.
- **How it showed:** A seed of token supplies was left out, also where its column was declared `uint256` or `hugeint`.
- **Cause:** Every integer type was read as a `BIGINT`, since a decimal divides otherwise.
- **Fix:** `uint256` and `int256` become 256-bit numbers, which the lookup records as such. Other integers that outgrow a `BIGINT` become decimals, or text beyond 38 digits, as in any CSV.
- **Test:** `apply::dbt_settings::a_seed_holds_integers_beyond_a_bigint`.
- **Cost:** Such a decimal's `/` keeps a fraction.
