{{ config(materialized='incremental', incremental_strategy='merge', unique_key='n') }}
select block_number, n from {{ source('chain', 'numbers') }}
