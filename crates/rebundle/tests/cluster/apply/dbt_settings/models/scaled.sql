select block_number, places as n
from {{ source('chain', 'numbers') }} as numbers join {{ ref('labels', 'tokens') }} as tokens on tokens.n = numbers.n
