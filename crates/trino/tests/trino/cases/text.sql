TABLES t(n, s, p, i, b) AS (VALUES (1, 'chain', 'a', 0, X'0102ff'), (2, '', '', 1, X''), (3, NULL, 'x', 2, NULL), (4, 'a,b,,c,', ',', 3, X'00'),
    (5, 'Straße İΣ', 'ß', -2, X'c39f'), (6, '  pad ', ' ', -9, X'61ff62e282'), (7, '0xAA', '0xaa', NULL, X'0000000000000007'),
    (8, '1.2.3', NULL, 9, X'fffffffe'), (9, 'a_b%\c', 'a\_b%', 4, X'AA'), (10, 'line' || chr(10), '%', 2, X'aa00'), (11, '😀é', '', 2, X'01'),
    (12, chr(160) || chr(8195) || 'x' || chr(31) || chr(9), '_x%', 1, X'02'), (13, 'aa', '%a', 2, X'03'))
s = p
s <> '0xaa'
s < p
s IN ('0xaa', 'chain')
s || p
s || 'a' || CAST(NULL AS VARCHAR)
concat(s, '-', p)
concat_ws('-', s, p, 'z')
concat_ws(p, ARRAY[s, NULL, 'z'])
length(s)
lower(s)
upper(s)
reverse(s)
substr(s, i)
substr(s, i, 2)
substr(s, 2, i)
substring(s FROM 2 FOR 3)
trim(s)
ltrim(s)
rtrim(s)
trim(s, p)
ltrim(s, 'ac ')
rtrim(s, p)
trim(LEADING '0x' FROM s)
trim(BOTH p FROM s)
replace(s, p)
replace(s, p, '<>')
strpos(s, p)
position(p IN s)
starts_with(s, p)
lpad(s, i, 'xy')
rpad(s, 7, p)
split(s, p)
split(s, ',', i)
split_part(s, p, i)
split_part(s, ',', 3)
chr(i + 64)
s LIKE p
s LIKE '%a%'
s LIKE '0xaa%'
s LIKE 'line_'
s NOT LIKE '_é'
s LIKE '%\c'
s LIKE 'a#_b#%%' ESCAPE '#'
s LIKE p ESCAPE '\'
regexp_like(s, '^[a-z]+$')
regexp_like(s, '(?i)^0XaA')
regexp_like(s, '^\w+\s\S')
regexp_like(s, 'e.$')
regexp_extract(s, '\d+')
regexp_extract(s, '(a)(x)?', 2)
regexp_extract(s, '(.)(.)', i)
regexp_extract_all(s, '[^,]*')
regexp_extract_all(s, '(\d)\.', 1)
regexp_replace(s, '\.')
regexp_replace(s, '\.', '')
regexp_replace(s, 'a*', '-')
regexp_replace(s, '(\w)(\w)', '$2\$$10')
regexp_replace(s, '^0x0*|e$', '<$0>')
regexp_replace(s, '[\d,\-]{1,2}?', '$3')
regexp_split(s, '\s*,\s*')
b = X'aa'
b < X'80'
b IN (X'00', X'')
b || X'01' || b
concat(b, b)
length(b)
substr(b, 2)
substr(b, 2, 1)
substr(b, 9, 1)
substr(b, i)
substr(b, i, 1)
substr(b, 1, i)
reverse(b)
lpad(b, 4, X'00')
rpad(b, i, X'0102')
to_hex(b)
from_hex(to_hex(b))
from_hex(replace(p, '0x', 'zz'))
to_utf8(s)
from_utf8(b)
to_base64(b)
from_base64(to_base64(b))
md5(b)
sha1(b)
sha256(b)
substr(sha512(b), 60)
to_big_endian_32(i)
to_big_endian_64(i)
from_big_endian_32(b)
from_big_endian_64(b)
greatest(s, p)
coalesce(b, X'ff')
s || 1 -- invalid
b = 'a' -- invalid
lower(b) -- invalid
