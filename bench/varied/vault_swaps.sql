-- Balancer swaps of at least a thousandth of a token, with the two tokens in order.
WITH swaps AS (
    SELECT *, decode_event(
        'Swap(bytes32 indexed poolId, address indexed tokenIn, address indexed tokenOut, uint256 amountIn, uint256 amountOut)',
        topic0, topic1, topic2, topic3, data
    ) AS e
    FROM logs
)
SELECT
    block_number,
    hex(transaction_hash) AS tx_hash,
    substr(hex(e.pool_id), 1, 42) AS pool,
    least(hex(e.token_in), hex(e.token_out)) AS token_a,
    greatest(hex(e.token_in), hex(e.token_out)) AS token_b,
    uint256_to_decimal(e.amount_in, 18) AS sold,
    uint256_to_decimal(e.amount_out, 18) AS bought
FROM swaps
WHERE uint256_to_double(e.amount_in) >= 1e15
