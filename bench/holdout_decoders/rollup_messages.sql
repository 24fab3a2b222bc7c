/* Messages to rollups, with the function that each calls */
SELECT block_number
     , transaction_hash
     , address AS messenger
     , hex(x.target) AS target
     , hex(x.sender) AS sender
     , hex(substr(x.message, 1, 4)) AS selector
     , x.message AS payload
     , CAST(x.gas_limit AS BIGINT) AS gas_limit
  FROM (SELECT *, decode_event('SentMessage(address indexed target, address sender, bytes message, uint256 messageNonce, uint256 gasLimit)', topic0, topic1, topic2, topic3, data) x
          FROM logs) AS raw
 WHERE x IS NOT NULL
