/* Transfers that moved something, by order of size */
SELECT block_number
     , transaction_index
     , log_index
     , hex(address) AS token
     , hex(x['to']) AS receiver
     , CASE WHEN x['value'] >= 1e24 THEN 'huge'
            WHEN x['value'] >= 1e18 THEN 'large'
            ELSE 'small'
       END AS size
     , uint256_to_double(x['value']) AS units
  FROM (SELECT block_number, transaction_index, log_index, address
             , decode_event('Transfer(address indexed from, address indexed to, uint256 value)', topic0, topic1, topic2, topic3, data) x
          FROM logs) AS raw
 WHERE x['value'] > 0
   AND x['from'] <> x['to']
