-- Trades on three exchanges, in one shape.
SELECT
    block_number,
    log_index,
    hex(transaction_hash) AS tx_hash,
    'uniswap_v2' AS project,
    hex(address) AS pool,
    hex(e.to) AS taker,
    uint256_to_text(
        CASE WHEN uint256_to_double(e.amount0_in) > 0 THEN e.amount0_in ELSE e.amount1_in END
    ) AS sold,
    uint256_to_text(
        CASE WHEN uint256_to_double(e.amount0_in) > 0 THEN e.amount1_out ELSE e.amount0_out END
    ) AS bought
FROM (
    SELECT *, decode_event(
        'Swap(
            address indexed sender, uint256 amount0In, uint256 amount1In, uint256 amount0Out,
            uint256 amount1Out, address indexed to
        )',
        topic0, topic1, topic2, topic3, data
    ) AS e
    FROM logs
)
WHERE e IS NOT NULL
UNION ALL
SELECT
    block_number,
    log_index,
    hex(transaction_hash) AS tx_hash,
    'curve' AS project,
    hex(address) AS pool,
    hex(e.buyer) AS taker,
    uint256_to_text(e.tokens_sold) AS sold,
    uint256_to_text(e.tokens_bought) AS bought
FROM (
    SELECT *, decode_event(
        'TokenExchange(
            address indexed buyer, int128 sold_id, uint256 tokens_sold, int128 bought_id,
            uint256 tokens_bought
        )',
        topic0, topic1, topic2, topic3, data
    ) AS e
    FROM logs
)
WHERE e IS NOT NULL
UNION ALL
SELECT
    block_number,
    log_index,
    hex(transaction_hash) AS tx_hash,
    'balancer' AS project,
    hex(e.pool_id) AS pool,
    CAST(NULL AS VARCHAR) AS taker,
    uint256_to_text(e.amount_in) AS sold,
    uint256_to_text(e.amount_out) AS bought
FROM (
    SELECT *, decode_event(
        'Swap(
            bytes32 indexed poolId, address indexed tokenIn, address indexed tokenOut,
            uint256 amountIn, uint256 amountOut
        )',
        topic0, topic1, topic2, topic3, data
    ) AS e
    FROM logs
)
WHERE e IS NOT NULL
