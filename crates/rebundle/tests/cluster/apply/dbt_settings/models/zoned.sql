{{ config(sql_header="set time zone 'Asia/Tokyo';") }}
select block_number, n from {{ source('chain', 'numbers') }}
