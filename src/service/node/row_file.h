#pragma once

#include <algorithm>
#include <condition_variable>
#include <thread>

#include "node/database.h"
#include "node/file_anchor.h"
#include "record/shared_rows.h"
#include "wire/keys.h"

namespace harborline::node {

// A node's rows on its disk. It has a thread of its own, so that no commit waits for them. Other nodes have
// the same rows, so what is damaged is passed over, and a write that fails is tried again. A file that
// is removed or replaced gets all the rows anew.
class RowFile {
 public:
  static constexpr const char* kName = "rows.db";

  // Reads the file in `folder`, if there is one. Another owner's rows count as damaged.
  RowFile(const std::filesystem::path& folder, const wire::PublicKey& owner);

  // Replaces the file. Throws Error if the disk fails.
  static void begin_with(const std::filesystem::path& folder, const wire::PublicKey& owner,
                         const record::Rows& rows);

  const std::shared_ptr<record::SharedRows>& rows() const { return rows_; }
  // Soon stores those that have changed. Safe from any thread.
  void store();

 private:
  void run(const std::stop_token& stop);
  bool read(record::Rows& into);
  bool write_changes();
  bool is_adrift() const { return !std::ranges::all_of(anchors_, &FileAnchor::holds); }

  const std::filesystem::path folder_;
  const wire::PublicKey owner_;
  std::optional<Database> database_;
  std::vector<FileAnchor> anchors_;  // Of the last files that are known to have had every stored row.
  bool is_damaged_ = false;
  std::shared_ptr<record::SharedRows> rows_;
  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::jthread thread_;
};

}  // namespace harborline::node
