-- The reserves and price of each Uniswap V2 pair that is not empty.
SELECT
    block_number,
    log_index,
    hex(transaction_hash) AS tx_hash,
    hex(address) AS pair,
    try_uint256_to_decimal(e.reserve0) AS reserve0,
    try_uint256_to_decimal(e.reserve1) AS reserve1,
    uint256_to_double(e.reserve1) / uint256_to_double(e.reserve0) AS price
FROM (
    SELECT *, decode_event(
        'Sync(uint112 reserve0, uint112 reserve1)',
        topic0, topic1, topic2, topic3, data
    ) AS e
    FROM logs
)
WHERE e IS NOT NULL AND uint256_to_double(e.reserve0) > 0
