-- The transfers that come from nobody.
SELECT * FROM tokens.transfers WHERE sender = 0x0000000000000000000000000000000000000000
