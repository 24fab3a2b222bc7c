select block_number, lists.n from {{ source('chain', 'numbers') }} as numbers join {{ ref('lists') }} as lists on lists.n = numbers.n
