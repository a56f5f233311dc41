// Codes a replica's write as its difference from the replica, field by field. Any bytes come back exactly,
// with whatever fields this program doesn't know.
#pragma once

#include "replica/disk.h"

namespace harborline::node {

// It learns as it goes, so writes must be decoded in the order in which they were encoded, from a new one on.
class Deltas {
 public:
  Deltas();
  Deltas(const Deltas&) = delete;
  Deltas& operator=(const Deltas&) = delete;
  ~Deltas();

  Bytes encode(const replica::StoredReplica& old, ByteView header, const Changes& changes);
  // Throws Corruption.
  void decode(ByteView bytes, const replica::StoredReplica& old, Bytes& header, Changes& changes);

 private:
  class Model;
  std::unique_ptr<Model> model_;
};

}  // namespace harborline::node
