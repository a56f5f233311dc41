# PB15: compressed input is taken for text

**How it showed.** A gzipped SUMO trace was said to have no `<timestep>`. Only `city import` knew gzip, and it refused it.

**Fix.** Both readers of text, for whole files and for lines, go through zlib's `gzfread`, which passes plain text on as it is. Limits count the unpacked bytes. The one check of a text's first bytes names other packers.

**Limits, and why.** zlib waits until its buffer is full, so a pipe of lines, which may be live, is read plainly. A packed recording can't be read out of order, so it gets a pipe's window. Keys, backups and other binary
files are never unpacked, since one may begin like gzip by chance.

**Tests.** tests/live/test_compressed_inputs.py.
