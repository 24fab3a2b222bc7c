with failures as (
    select * from traces where error is not null
)

select
    failures.block_number,
    to_timestamp(blocks.timestamp) as block_time,
    failures.transaction_hash,
    failures.trace_address,
    failures.action_to as callee,
    failures.error as reason,
    not txs.success as tx_failed,
    txs.from_address as origin,
    txs.nonce,
    txs.gas_limit - txs.gas_used as gas_left
from transactions as txs
inner join failures
    on txs.block_number = failures.block_number
    and txs.transaction_hash = failures.transaction_hash
left join blocks on txs.block_number = blocks.block_number
