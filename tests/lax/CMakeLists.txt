# The program with no check of roles, so that a test can show that the nodes refuse an order by themselves.
harborline_variant(lax permissions.cpp)
