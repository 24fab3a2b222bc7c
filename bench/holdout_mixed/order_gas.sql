with orders as (
    select *, decode_event(
        'OrderFulfilled(bytes32 orderHash, address indexed offerer, address indexed zone, address recipient, (uint8 itemType, address token, uint256 identifier, uint256 amount)[] offer, (uint8 itemType, address token, uint256 identifier, uint256 amount, address recipient)[] consideration)',
        topic0, topic1, topic2, topic3, data
    ) as evt
    from logs
),

fills as (
    select
        block_number,
        transaction_hash,
        log_index,
        evt.order_hash as order_hash,
        evt.offerer as maker,
        evt.recipient as taker,
        count(*) over (partition by transaction_hash) as fills_in_tx
    from orders
    where evt is not null
)

select
    fills.*,
    txs.to_address as aggregator,
    txs.value_f64 as tx_value,
    cast(txs.gas_used as double) / fills.fills_in_tx as gas_per_fill
from fills
inner join transactions as txs on fills.transaction_hash = txs.transaction_hash
