#pragma once

// Compiles a function, with all that it calls, for each width of vector, and picks one when the program
// starts. Such functions hold only integer and element-wise arithmetic, so every processor gets the same
// results.
#if defined(__x86_64__) && !defined(__clang__)
#define HARBORLINE_VECTORISED \
  __attribute__((flatten, target_clones("default", "arch=x86-64-v3", "arch=x86-64-v4")))
#else
#define HARBORLINE_VECTORISED
#endif
