-- Where each Uniswap V3 pool stood at the end of each block in which it traded.
WITH swaps AS (
    SELECT *, decode_event(
        'Swap(address indexed sender, address indexed recipient, int256 amount0, int256 amount1, uint160 sqrtPriceX96, uint128 liquidity, int24 tick)',
        topic0, topic1, topic2, topic3, data
    ) AS e
    FROM logs
),
ranked AS (
    SELECT
        block_number,
        address,
        e.tick AS tick,
        e.sqrt_price_x96 AS sqrt_price,
        e.liquidity AS liquidity,
        row_number() OVER (PARTITION BY block_number, address ORDER BY log_index DESC) AS from_last
    FROM swaps
    WHERE e IS NOT NULL
)
SELECT
    block_number,
    hex(address) AS pool,
    tick,
    uint256_to_text(sqrt_price) AS sqrt_price_x96,
    uint256_to_decimal(liquidity) AS liquidity
FROM ranked
WHERE from_last = 1
