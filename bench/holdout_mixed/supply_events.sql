with decoded as (
    select *, decode_event('Transfer(address indexed from, address indexed to, uint256 value)', topic0, topic1, topic2, topic3, data) as evt
    from logs
),

transfers as (
    select block_number, transaction_index, log_index, address as contract_address,
        evt.from as src, evt.to as dst, uint256_to_text(evt.value) as amount_raw
    from decoded
    where evt is not null
),

unioned as (
    select block_number, transaction_index, log_index, contract_address, 'mint' as action, dst as account, amount_raw
    from transfers
    where src = 0x0000000000000000000000000000000000000000

    union all

    select block_number, transaction_index, log_index, contract_address, 'burn' as action, src as account, amount_raw
    from transfers
    where dst = 0x0000000000000000000000000000000000000000
)

select
    unioned.block_number,
    date_trunc('hour', to_timestamp(blocks.timestamp)) as block_hour,
    hex(transactions.transaction_hash) as tx_hash,
    unioned.log_index,
    hex(unioned.contract_address) as token_address,
    unioned.action,
    hex(unioned.account) as account,
    unioned.amount_raw,
    hex(transactions.from_address) as origin
from unioned
inner join transactions using (block_number, transaction_index)
inner join blocks on blocks.block_number = unioned.block_number
