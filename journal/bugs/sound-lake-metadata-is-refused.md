# Sound Iceberg and Delta metadata was refused

- **Found by:** An independent test of connectors.
- **How it showed:** Tables were refused for a column's default, a partition with an accent, a dropped partition column, a manifest without the table's schema, or a first Delta commit without one. A partition before 1970 made the command panic.
- **Cause:** The `iceberg` crate holds what it reads to the rules for writers. Each of Delta's commits was checked, though only the newest counts.
- **Fix:** Only the fields that an import uses are parsed, with `serde` and `apache-avro`. A partition's values go by their order, so those with escaped names are read too.
- **Test:** `iceberg_metadata_need_only_be_readable`, `a_manifest_need_not_repeat_its_tables_schema`, `only_a_delta_tables_newest_metadata_needs_a_schema`. `a_partitions_value_with_an_escaped_name_is_not_taken_for_null` now demands the value in place of a refusal.
