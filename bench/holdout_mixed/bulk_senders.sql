with decoded as (
    select *, decode_event('Transfer(address indexed from, address indexed to, uint256 value)', topic0, topic1, topic2, topic3, data) as evt
    from logs
),

batches as (
    select
        block_number,
        transaction_hash,
        address as token_address,
        evt.from as distributor,
        count(*) as payouts,
        min(uint256_to_double(evt.value)) as smallest,
        max(uint256_to_double(evt.value)) as largest
    from decoded
    where evt is not null
    group by 1, 2, 3, 4
    having count(*) >= 5
)

select
    batches.*,
    batches.smallest = batches.largest as is_flat,
    txs.gas_used,
    to_timestamp(blocks.timestamp) as block_time
from batches
left join transactions as txs
    on batches.block_number = txs.block_number
    and batches.transaction_hash = txs.transaction_hash
left join blocks on batches.block_number = blocks.block_number
