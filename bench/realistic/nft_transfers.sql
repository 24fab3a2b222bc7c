-- Single transfers of NFTs, under either standard.
SELECT
    block_number,
    log_index,
    hex(transaction_hash) AS tx_hash,
    'erc721' AS standard,
    hex(address) AS collection,
    hex(e.from) AS sender,
    hex(e.to) AS recipient,
    uint256_to_text(e.token_id) AS token_id,
    '1' AS quantity,
    e.from = 0x0000000000000000000000000000000000000000 AS is_mint
FROM (
    SELECT *, decode_event(
        'Transfer(address indexed from, address indexed to, uint256 indexed tokenId)',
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
    'erc1155' AS standard,
    hex(address) AS collection,
    hex(e.from) AS sender,
    hex(e.to) AS recipient,
    uint256_to_text(e.id) AS token_id,
    uint256_to_text(e.value) AS quantity,
    e.from = 0x0000000000000000000000000000000000000000 AS is_mint
FROM (
    SELECT *, decode_event(
        'TransferSingle(
            address indexed operator, address indexed from, address indexed to, uint256 id,
            uint256 value
        )',
        topic0, topic1, topic2, topic3, data
    ) AS e
    FROM logs
)
WHERE e IS NOT NULL
