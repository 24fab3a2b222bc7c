/* Operators of whole collections */
SELECT block_number
     , log_index
     , address AS collection
     , decode_event('ApprovalForAll(address indexed owner, address indexed operator, bool approved)', topic0, topic1, topic2, topic3, data)['owner'] AS holder
     , decode_event('ApprovalForAll(address indexed owner, address indexed operator, bool approved)', topic0, topic1, topic2, topic3, data)['operator'] AS operator
     , decode_event('ApprovalForAll(address indexed owner, address indexed operator, bool approved)', topic0, topic1, topic2, topic3, data)['approved'] AS granted
  FROM logs
 WHERE decode_event('ApprovalForAll(address indexed owner, address indexed operator, bool approved)', topic0, topic1, topic2, topic3, data) IS NOT NULL
