-- ERC-20 approvals, and whether the owner sent them. The join is by the hash alone.
SELECT l.block_number, to_timestamp(b.timestamp) AS block_time, l.transaction_hash, l.log_index,
       l.address AS token, e.owner AS owner, e.spender AS spender, e.value AS amount,
       t.from_address = e.owner AS sent_by_owner
FROM (SELECT *, decode_event('Approval(address indexed owner, address indexed spender, uint256 value)',
                             topic0, topic1, topic2, topic3, data) AS e FROM logs) l
LEFT JOIN transactions t ON t.transaction_hash = l.transaction_hash
JOIN blocks b ON b.block_number = l.block_number
WHERE e IS NOT NULL
