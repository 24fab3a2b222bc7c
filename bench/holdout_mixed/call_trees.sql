with trees as (
    select
        block_number,
        transaction_index,
        count(*) as call_count,
        count(*) filter (where action_call_type = 'staticcall') as read_count,
        count(error) as revert_count,
        max(subtraces) as widest
    from traces
    group by 1, 2
)

select
    txs.block_number,
    txs.transaction_hash,
    txs.from_address as origin,
    txs.to_address as entry_point,
    trees.call_count,
    trees.read_count,
    trees.revert_count,
    trees.widest
from trees
inner join transactions as txs
    on trees.block_number = txs.block_number
    and trees.transaction_index = txs.transaction_index
where trees.call_count > 1
