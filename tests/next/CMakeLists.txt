# The program as a next release might be, for tests of rolling upgrades.
harborline_variant(next format.cpp entry_layout.cpp message_layout.cpp)
