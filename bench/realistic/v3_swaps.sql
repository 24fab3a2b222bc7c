-- Uniswap V3 swaps, with their exact signed amounts.
SELECT
    block_number,
    log_index,
    hex(transaction_hash) AS tx_hash,
    transaction_index,
    hex(address) AS pool,
    hex(e.recipient) AS recipient,
    CASE WHEN int256_to_double(e.amount0) < 0 THEN 'buy' ELSE 'sell' END AS side,
    int256_to_text(e.amount0) AS amount0,
    int256_to_text(e.amount1) AS amount1,
    uint256_to_text(e.sqrt_price_x96) AS sqrt_price_x96,
    uint256_to_double(e.liquidity) AS liquidity,
    e.tick AS tick
FROM (
    SELECT *, decode_event(
        'Swap(
            address indexed sender, address indexed recipient, int256 amount0, int256 amount1,
            uint160 sqrtPriceX96, uint128 liquidity, int24 tick
        )',
        topic0, topic1, topic2, topic3, data
    ) AS e
    FROM logs
)
WHERE e IS NOT NULL
