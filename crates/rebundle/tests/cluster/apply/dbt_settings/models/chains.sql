select block_number, n from {{ source('ethereum', 'logs') }}
union all select block_number, n from {{ source('base', 'logs') }}
