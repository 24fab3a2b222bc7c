{{ config(materialized='incremental', incremental_strategy='delete+insert', unique_key='block_number', full_refresh=false) }}
select block_number, n from {{ source('chain', 'numbers') }} union all select block_number, n from {{ source('chain', 'numbers') }}
