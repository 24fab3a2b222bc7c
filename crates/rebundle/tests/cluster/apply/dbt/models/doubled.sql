{{ config(materialized='incremental', unique_key=['block_number', 'n'], alias='twice') }}
select block_number, n from {{ ref('scaled') }}
{% if not flags.FULL_REFRESH %}
where block_number > (select max(block_number) from {{ this }})
{% endif %}
