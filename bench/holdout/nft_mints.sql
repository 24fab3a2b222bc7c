-- How many items of a collection each transaction minted to each wallet.
WITH decoded AS (
    SELECT
        block_number, transaction_hash, address,
        decode_event(
            'Transfer(address indexed from, address indexed to, uint256 indexed tokenId)',
            topic0, topic1, topic2, topic3, data
        ) AS erc721,
        decode_event(
            'TransferSingle(address indexed operator, address indexed from, address indexed to, uint256 id, uint256 value)',
            topic0, topic1, topic2, topic3, data
        ) AS erc1155
    FROM logs
),
mints AS (
    SELECT block_number, transaction_hash, address, 'erc721' AS standard, erc721.to AS minter, 1 AS items
    FROM decoded
    WHERE erc721.from = 0x0000000000000000000000000000000000000000
    UNION ALL
    SELECT block_number, transaction_hash, address, 'erc1155', erc1155.to, CAST(erc1155.value AS BIGINT)
    FROM decoded
    WHERE erc1155.from = 0x0000000000000000000000000000000000000000
)
SELECT block_number, hex(transaction_hash) AS tx_hash, hex(address) AS collection, standard,
       hex(minter) AS minter, sum(items) AS items
FROM mints
GROUP BY block_number, transaction_hash, address, standard, minter
