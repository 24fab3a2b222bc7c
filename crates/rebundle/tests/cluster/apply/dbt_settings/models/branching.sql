{{ config(materialized='incremental') }}
select block_number, n from {{ source('chain', 'numbers') }} {{ recent() }}
