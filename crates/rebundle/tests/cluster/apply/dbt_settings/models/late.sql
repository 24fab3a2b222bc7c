{{ config(materialized='table') }}
-- rebundle: --blocks {{ 500 * 2 }}:
select block_number, n from {{ ref('inner') }}
