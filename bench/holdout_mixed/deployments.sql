select
    traces.block_number,
    cast(to_timestamp(blocks.timestamp) as date) as block_date,
    hex(traces.result_address) as contract_address,
    hex(traces.action_from) as deployer,
    hex(traces.transaction_hash) as tx_hash,
    transactions.nonce,
    transactions.gas_price - blocks.base_fee_per_gas as priority_fee,
    transactions.n_input_bytes as init_size
from traces
inner join transactions
    on traces.transaction_hash = transactions.transaction_hash
    and traces.block_number = transactions.block_number
inner join blocks
    on traces.block_number = blocks.block_number
where traces.action_type = 'create'
    and traces.error is null
    and transactions.success = true
