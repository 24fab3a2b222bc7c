-- Each Uniswap V3 pool's volume and range of ticks, for every 100 blocks.
SELECT
    min(block_number) AS block_number,
    hex(address) AS pool,
    count(*) AS swaps,
    count(DISTINCT e.recipient) AS traders,
    CAST(sum(abs(e.amount0)) AS DOUBLE) AS volume0,
    CAST(sum(abs(e.amount1)) AS DOUBLE) AS volume1,
    min(e.tick) AS low_tick,
    max(e.tick) AS high_tick
FROM (
    SELECT *, decode_event(
        'Swap(address indexed sender, address indexed recipient, int256 amount0, int256 amount1, uint160 sqrtPriceX96, uint128 liquidity, int24 tick)',
        topic0, topic1, topic2, topic3, data
    ) AS e
    FROM logs
)
WHERE e IS NOT NULL
GROUP BY block_number / 100, address
