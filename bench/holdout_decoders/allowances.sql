/* Allowances; those too large for a decimal count as unlimited */
SELECT block_number
     , log_index
     , address AS token
     , owner
     , spender
     , allowance
     , allowance IS NULL AS unlimited
  FROM (SELECT block_number, log_index, address, x.owner AS owner, x.spender AS spender, uint256_to_decimal(x.value) AS allowance
          FROM (SELECT *, decode_event('Approval(address indexed owner, address indexed spender, uint256 value)', topic0, topic1, topic2, topic3, data) x
                  FROM logs) AS raw) AS flat
 WHERE owner IS NOT NULL
