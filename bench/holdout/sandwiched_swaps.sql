-- V2 swaps that lie between another sender's trade in the same direction and its reversal.
WITH swaps AS (
    SELECT block_number, log_index, transaction_hash, address, e.sender AS sender,
           e.amount0_in > 0 AS sells_token0
    FROM (
        SELECT *, decode_event(
            'Swap(address indexed sender, uint256 amount0In, uint256 amount1In, uint256 amount0Out, uint256 amount1Out, address indexed to)',
            topic0, topic1, topic2, topic3, data
        ) AS e
        FROM logs
    )
    WHERE e IS NOT NULL
),
neighbours AS (
    SELECT *,
        lag(sender) OVER w AS front_sender,
        lead(sender) OVER w AS back_sender,
        lag(sells_token0) OVER w AS front_sells,
        lead(sells_token0) OVER w AS back_sells
    FROM swaps
    WINDOW w AS (PARTITION BY block_number, address ORDER BY log_index)
)
SELECT block_number, log_index, hex(transaction_hash) AS victim_tx, hex(address) AS pair,
       hex(front_sender) AS bot
FROM neighbours
WHERE front_sender = back_sender
    AND front_sender <> sender
    AND front_sells = sells_token0
    AND back_sells <> sells_token0
