{{ config(materialized='incremental', incremental_strategy='merge', unique_key='concat(block_number, n)') }}
select block_number, n from {{ source('chain', 'numbers') }}
