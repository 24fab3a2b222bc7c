{{ config(materialized='ephemeral') }}
select block_number, (n) as n from {{ source('chain', 'numbers') }} -- it's whole :)
