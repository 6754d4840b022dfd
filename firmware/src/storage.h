// The library's records, as files in littlefs.
#ifndef STORAGE_H
#define STORAGE_H

#include "gridsum.h"

GridsumStorage storage_start(void);

#endif
