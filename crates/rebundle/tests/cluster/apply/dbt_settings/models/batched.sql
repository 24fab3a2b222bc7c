{{ config(materialized='incremental', incremental_strategy='microbatch', event_time='n', begin='2024-01-01', batch_size='day') }}
select block_number, n from {{ source('chain', 'numbers') }}
