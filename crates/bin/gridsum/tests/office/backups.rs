//! Backups and restores, made as the manual says.

use crate::town::Town;
use gridsum_office::Store;
use std::process::Command;

impl Town {
    pub fn back_up(&self, name: &str) {
        match self.is_on_postgres() {
            true => self.postgres_tool("pg_dump", &format!("--format custom --file {name}")),
            false => self.execute(&format!("VACUUM INTO '{}'", self.path(name).display())),
        }
    }

    /// Puts a backup in the database's place, or nothing. On SQLite, no office may be running.
    pub fn restore(&self, backup: Option<&str>) {
        if self.is_on_postgres() {
            self.execute("DROP SCHEMA public CASCADE; CREATE SCHEMA public");
            let arguments = backup.map(|name| format!("--no-owner --single-transaction {name}"));
            return arguments.into_iter().for_each(|it| self.postgres_tool("pg_restore", &it));
        }
        for ending in ["", "-wal", "-shm"] {
            drop(std::fs::remove_file(self.database.clone() + ending));
        }
        if let Some(name) = backup {
            std::fs::copy(self.path(name), &self.database).unwrap();
        }
    }

    pub fn execute(&self, sql: &str) {
        self.runtime.block_on(async {
            let store = Store::open(&self.database).await.unwrap();
            sqlx::raw_sql(sqlx::AssertSqlSafe(sql.to_owned())).execute(store.pool()).await.unwrap();
            store.pool().close().await;
        });
    }

    fn is_on_postgres(&self) -> bool {
        self.database.starts_with("postgres")
    }

    fn postgres_tool(&self, program: &str, arguments: &str) {
        let mut command = Command::new(program);
        command.args(["--dbname", &self.database]).args(arguments.split(' ')).current_dir(self.path(""));
        assert!(command.status().unwrap().success());
    }
}
