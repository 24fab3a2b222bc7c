-- The path of wrapped ether through each transaction.
WITH legs AS (
    SELECT block_number, transaction_hash, log_index, e.to AS recipient, uint256_to_double(e.value) AS amount,
           row_number() OVER w AS leg, lag(e.to) OVER w AS last_recipient
    FROM (SELECT *, decode_event('Transfer(address indexed from, address indexed to, uint256 value)',
                                 topic0, topic1, topic2, topic3, data) AS e FROM logs)
    WHERE e IS NOT NULL AND address = 0xc02aaa39b223fe8d0a0e5c4f27ead9083c756cc2
    WINDOW w AS (PARTITION BY block_number, transaction_hash ORDER BY log_index)
)
SELECT g.*, to_timestamp(b.timestamp) AS block_time, t.from_address AS tx_from
FROM legs g
JOIN transactions t ON t.block_number = g.block_number AND t.transaction_hash = g.transaction_hash
JOIN blocks b ON b.block_number = g.block_number
