-- Each pool's depth at the end of each block in which it traded.
WITH updates AS (
    SELECT block_number, log_index, address AS pool, 2 AS version, uint256_to_text(e.reserve1) AS depth
    FROM (SELECT *, decode_event('Sync(uint112 reserve0, uint112 reserve1)',
                                 topic0, topic1, topic2, topic3, data) AS e FROM logs)
    WHERE e IS NOT NULL
    UNION ALL
    SELECT block_number, log_index, address, 3, uint256_to_text(e.liquidity)
    FROM (SELECT *, decode_event('Swap(address indexed sender, address indexed recipient, int256 amount0, int256 amount1, uint160 sqrtPriceX96, uint128 liquidity, int24 tick)',
                                 topic0, topic1, topic2, topic3, data) AS e FROM logs)
    WHERE e IS NOT NULL
)
SELECT block_number, pool, version, depth
FROM (SELECT *, row_number() OVER (PARTITION BY block_number, pool ORDER BY log_index DESC) AS recency FROM updates)
WHERE recency = 1
