{{ config(materialized='incremental', full_refresh=false) }}
select block_number, n from {{ source('chain', 'numbers') }} {{ recent() }}
