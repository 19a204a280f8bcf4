# Deleted segments stayed open

A long run showed a storage node's open files rising by one for each deleted segment. The cache of open segments kept their handles, up to its limit of 128.
A deleted file was shortened to 0.5 MB first, but one that a standby had replaced kept its 20 MB. Each deletion now closes its lane's deleted and replaced segments.
`deletion_closes_the_segments_that_reads_have_opened` closed 0 of 12 without that call.
