-- The trades of three exchanges in one table.
WITH trades AS (
    SELECT block_number, transaction_hash, log_index, address AS pool, 'uniswap_v2' AS project,
           e.to AS taker, uint256_to_double(e.amount0_in) AS sold
    FROM (SELECT *, decode_event('Swap(address indexed sender, uint256 amount0In, uint256 amount1In, uint256 amount0Out, uint256 amount1Out, address indexed to)',
                                 topic0, topic1, topic2, topic3, data) AS e FROM logs)
    WHERE e IS NOT NULL
    UNION ALL
    SELECT block_number, transaction_hash, log_index, address, 'uniswap_v3', e.recipient, int256_to_double(e.amount0)
    FROM (SELECT *, decode_event('Swap(address indexed sender, address indexed recipient, int256 amount0, int256 amount1, uint160 sqrtPriceX96, uint128 liquidity, int24 tick)',
                                 topic0, topic1, topic2, topic3, data) AS e FROM logs)
    WHERE e IS NOT NULL
    UNION ALL
    SELECT block_number, transaction_hash, log_index, address, 'curve', e.buyer, uint256_to_double(e.tokens_sold)
    FROM (SELECT *, decode_event('TokenExchange(address indexed buyer, int128 sold_id, uint256 tokens_sold, int128 bought_id, uint256 tokens_bought)',
                                 topic0, topic1, topic2, topic3, data) AS e FROM logs)
    WHERE e IS NOT NULL
)
SELECT d.*, to_timestamp(b.timestamp) AS block_time, t.from_address AS tx_from, t.to_address AS tx_to
FROM trades d
JOIN transactions t ON t.block_number = d.block_number AND t.transaction_hash = d.transaction_hash
JOIN blocks b ON b.block_number = d.block_number
