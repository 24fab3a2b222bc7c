{{ config(materialized='view', schema='marts') }}
select d.block_number, d.n, concat('is ', l.label) as label
from {{ ref('doubled') }} d left join {{ ref('labels') }} l on d.n = l.n
