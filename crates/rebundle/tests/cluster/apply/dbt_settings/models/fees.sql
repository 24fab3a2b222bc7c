select block_number, bps / 10000 as fee, code > '5' as is_high, to_hex(pool) as pool, 1 / weight as share,
  coalesce(label, 'unknown') as label, not is_open as is_closed
from {{ source('chain', 'numbers') }} as numbers join {{ ref('tiers') }} as tiers on tiers.n = numbers.n
