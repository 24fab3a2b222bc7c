/* New ERC-721 tokens */
SELECT block_number
     , transaction_hash
     , hex(address) AS collection
     , hex(x.to) AS minter
     , uint256_to_text(x.token_id) AS token_id
  FROM (SELECT *, decode_event('Transfer(address indexed from, address indexed to, uint256 indexed tokenId)', topic0, topic1, topic2, topic3, data) x
          FROM logs) AS raw
 WHERE x.from = 0x0000000000000000000000000000000000000000
