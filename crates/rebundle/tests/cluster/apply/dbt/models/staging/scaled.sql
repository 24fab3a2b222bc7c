{{ config(materialized='ephemeral') }}
select block_number, n * {{ var('by', 2) }} as n from {{ source('chain', 'numbers') }}
