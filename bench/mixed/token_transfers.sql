-- Each ERC-20 transfer, with its time and its transaction's parties.
SELECT l.block_number, to_timestamp(b.timestamp) AS block_time,
       CAST(date_trunc('month', to_timestamp(b.timestamp)) AS DATE) AS block_month,
       l.transaction_hash, l.log_index, l.address AS token, e.from AS sender, e.to AS recipient,
       e.value AS amount, t.from_address AS tx_from, t.to_address AS tx_to
FROM (SELECT *, decode_event('Transfer(address indexed from, address indexed to, uint256 value)',
                             topic0, topic1, topic2, topic3, data) AS e FROM logs) l
JOIN transactions t ON t.block_number = l.block_number AND t.transaction_hash = l.transaction_hash
JOIN blocks b ON b.block_number = l.block_number
WHERE e IS NOT NULL
