/* ERC-1155 TransferSingle */
SELECT block_number
     , transaction_index
     , hex(address) AS collection
     , hex(x.from) AS giver
     , hex(x.to) AS taker
     , hex(address) || '/' || uint256_to_text(x.id) AS item
     , TRY_CAST(x.value AS BIGINT) AS copies
     , x.operator = x.from AS by_owner
  FROM (SELECT *, decode_event('TransferSingle(address indexed operator, address indexed from, address indexed to, uint256 id, uint256 value)', topic0, topic1, topic2, topic3, data) x
          FROM logs
         WHERE topic3 IS NOT NULL) AS raw
 WHERE x IS NOT NULL
