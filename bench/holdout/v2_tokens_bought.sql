-- Uniswap V2 and its forks. With no table of pairs, the token bought is the one that the pair sent.
WITH swaps AS (
    SELECT *, decode_event(
        'Swap(address indexed sender, uint256 amount0In, uint256 amount1In, uint256 amount0Out, uint256 amount1Out, address indexed to)',
        topic0, topic1, topic2, topic3, data
    ) AS swap
    FROM logs
),
transfers AS (
    SELECT *, decode_event(
        'Transfer(address indexed from, address indexed to, uint256 value)',
        topic0, topic1, topic2, topic3, data
    ) AS transfer
    FROM logs
)
SELECT
    s.block_number,
    s.log_index,
    s.transaction_hash AS tx_hash,
    s.address AS pair,
    swap.to AS taker,
    t.address AS token_bought,
    transfer.value AS bought_raw,
    CASE WHEN swap.amount0_out > 0 THEN swap.amount1_in ELSE swap.amount0_in END AS sold_raw
FROM swaps s
JOIN transfers t
    ON t.block_number = s.block_number
    AND t.transaction_hash = s.transaction_hash
    AND transfer.from = s.address
    AND t.log_index < s.log_index
WHERE swap IS NOT NULL AND transfer IS NOT NULL
