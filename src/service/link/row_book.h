// The rows that an operator's command knows. An administrator's directory keeps them between commands, so it
// may have the last copy of a flag.
#pragma once

#include "cluster/directory.h"
#include "record/rows.h"

namespace harborline::link {

class RowBook {
 public:
  explicit RowBook(const cluster::Directory& directory);
  ~RowBook() { save(); }

  // From now on, it is the directory's too.
  void keep_in_directory();
  const record::RowTable& table() const { return table_; }
  // Soon saves what is new.
  void merge(const record::Rows& rows);
  // Merged with what other commands have saved meanwhile.
  void save();

 private:
  void read_file();

  std::filesystem::path path_;
  wire::PublicKey authority_;  // A new cluster in the same directory has another.
  bool is_kept_ = false;
  bool has_news_ = false;
  Instant next_save_;
  record::RowTable table_;
};

}  // namespace harborline::link
