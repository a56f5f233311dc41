#pragma once

namespace harborline::node {

// While one lives, a crash has the process run its own command again, with the same id. That is given
// `--crashes=N`, and must first close the files that it has inherited. After too many in a row it stays down.
class Revival {
 public:
  explicit Revival(int crashes);
  ~Revival();
  Revival(const Revival&) = delete;
  Revival& operator=(const Revival&) = delete;
};

}  // namespace harborline::node
