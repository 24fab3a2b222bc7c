-- Single transfers of both NFT standards. Each arm has its own joins.
SELECT l.block_number, to_timestamp(b.timestamp) AS block_time, l.transaction_hash, l.log_index,
       'erc721' AS standard, l.address AS collection, e.from AS sender, e.to AS recipient,
       e.id AS token_id, t.from_address AS executed_by
FROM (SELECT *, decode_event('Transfer(address indexed from, address indexed to, uint256 indexed id)',
                             topic0, topic1, topic2, topic3, data) AS e FROM logs) l
JOIN transactions t ON t.block_number = l.block_number AND t.transaction_index = l.transaction_index
JOIN blocks b ON b.block_number = l.block_number
WHERE e IS NOT NULL
UNION ALL
SELECT l.block_number, to_timestamp(b.timestamp), l.transaction_hash, l.log_index,
       'erc1155', l.address, e.from, e.to, e.id, t.from_address
FROM (SELECT *, decode_event('TransferSingle(address indexed operator, address indexed from, address indexed to, uint256 id, uint256 value)',
                             topic0, topic1, topic2, topic3, data) AS e FROM logs) l
JOIN transactions t ON t.block_number = l.block_number AND t.transaction_index = l.transaction_index
JOIN blocks b ON b.block_number = l.block_number
WHERE e IS NOT NULL
