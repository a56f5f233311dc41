#include "node/backlog.h"

#include <utility>

namespace harborline::node {
namespace {

// A batch takes no further write once it has this much. More saves syncs, and holds its first writes up.
constexpr std::size_t kFullBatchBytes = 4 << 20;

}  // namespace

void Backlog::add(std::size_t lane, replica::DiskWrite write) {
  const std::size_t bytes = replica::bytes_in(write);
  std::size_t& largest = largest_bytes_[write.region];
  surplus_bytes_ += std::min(bytes, largest);
  largest = std::max(bytes, largest);
  if (batches_.empty() || batches_.back().bytes >= kFullBatchBytes) batches_.emplace_back();
  Batch& batch = batches_.back();
  batch.bytes += bytes;
  batch.last_of_lane[lane] = write.id;
  batch.writes.push_back(std::move(write));
}

std::vector<Backlog::Batch> Backlog::take() { return std::exchange(*this, {}).batches_; }

}  // namespace harborline::node
