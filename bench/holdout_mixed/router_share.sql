with v2 as (
    select *, decode_event('Swap(address indexed sender, uint256 amount0In, uint256 amount1In, uint256 amount0Out, uint256 amount1Out, address indexed to)', topic0, topic1, topic2, topic3, data) as evt
    from logs
),

v3 as (
    select *, decode_event('Swap(address indexed sender, address indexed recipient, int256 amount0, int256 amount1, uint160 sqrtPriceX96, uint128 liquidity, int24 tick)', topic0, topic1, topic2, topic3, data) as evt
    from logs
),

swaps as (
    select block_number, transaction_hash, address, '2' as version from v2 where evt is not null
    union all
    select block_number, transaction_hash, address, '3' as version from v3 where evt is not null
)

select
    swaps.block_number,
    txs.to_address as router,
    swaps.version,
    count(*) as swap_count,
    count(distinct txs.from_address) as trader_count,
    max(txs.gas_price) as max_gas_price
from swaps
inner join transactions as txs using (block_number, transaction_hash)
group by 1, 2, 3
