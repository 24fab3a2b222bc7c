name: shop
version: "1.0"
profile: shop
flags:
  send_anonymous_usage_stats: false
seeds:
  shop:
    tiers:
      +delimiter: "|"
      +column_types: { bps: double, code: varchar, pool: varbinary }
    lists:
      +column_types: { members: array(varchar) }
  labels:
    +schema: labels
